# Less work for each message

## The problem

An independent check set Shoal beside a throwaway broker that does only what no broker can avoid. At 60,000 one-record writes a second, the data threads' own code took 18.9 µs a
message, against 2.7. No function had over 3% of the profile.
