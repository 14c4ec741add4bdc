# starved-failover-is-late

**Status:** open, tried. **Kind:** E.

**What is left:** On a machine whose cores are all busy, a controller that can send but cannot hear has led its partitions for 7 to 10 s, where 6 s are promised. Nothing is lost. Give brokers cores of their own. No test is marked for this.

The fault test `a_broker_that_sends_but_cannot_hear_is_replaced_within_six_seconds` shows it now and then, and only beside other work. It last failed at `8dca57b`, with 7.0 s, beside a storm and 32 threads of seeds.
The new controller's turns waited 300 to 530 ms for a core, and its fence took 1.1 s to commit. Time in which a witness could not listen does not count towards its wait of 3 s.

[Taking the rig's routers out of the brokers' way](steady-tests.md#the-rig-starved-its-own-brokers) made it rarer, and did not end it. The test is unchanged.
