# mirror-removes-a-deny-and-keeps-its-allow

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of the first fixes after 0.3.0.

**How it showed.** Both went at the source. The ALLOW covered a promoted topic and stayed, and the DENY was removed.

**The cause.** Each removal was judged alone.

**The fix.** A DENY stays for as long as a copied ALLOW that it may limit does.

**The tests.** The case of this name.
