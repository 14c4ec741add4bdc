# one-machines-clock

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Two machines ran two brokers each. One machine's clock was 8 days ahead for 10 s, and all 100 records were deleted. The date was a vote among brokers, and that machine had two of the three votes.

The panel of clocks now has one broker for each peer IP address (`membership/src/clocks.rs`). Brokers on other machines fill the places of voters that share one. An agreed date so takes two machines.

`brokers_on_one_machine_have_one_clock_between_them` fails without the fix. The case failed before, and holds. The simulator has one broker to a machine, and so cannot show this.

**Cost.** A cluster on one address, such as that of `shoal up`, never has an agreed date. Its records age only while it runs, and a backfill stays for the whole retention.

**Limit.** A machine is known only by its address. Containers that have addresses of their own count apart, even if they share a kernel's clock.
