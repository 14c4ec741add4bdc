# Tokens, and the audit log

A security review, tried as a new user would, found no OAuth, and nothing that said who had done what.

## Tokens

**The library** is `jsonwebtoken`, on its pure Rust back end. Its other back end is aws-lc, which we keep out for its build.
`ureq` fetches the keys, on our own rustls provider.

**Where the signature is checked.** Any stranger can ask for a check, and the data thread must not do it. PLAIN has the same problem, and a queue for it
in which networks take turns, guessers go last, and a repeated password is recognised. So a token is a password there, and its key is the credential.

**The claims are judged before the signature,** by the broker's own clock, since the library would read the system's. A client with a wrong audience is
told so, which tells a stranger nothing secret, and costs no check.

**An unknown key closes the connection** where Kafka fails the login. Clients give up for good on a failed login, and a provider that has just rotated its key is ordinary.

**`admin` is refused.** That name is a super user by default, and a provider may well have somebody of that name.

## The audit log

**It is the asked broker's, and not the controller's.** Events in the metadata would have been durable and in one place. But they are a ring, which a user who is denied thousands of
topics would empty, and groups and denials never reach the controller. The price is that lines can be lost with the log.

A change has two lines, so that one which takes effect after its broker has crashed has at least been seen asked. All of a request's steps share a line, because the log
drops what exceeds 1,024 waiting lines, and one request can delete more topics than that.
