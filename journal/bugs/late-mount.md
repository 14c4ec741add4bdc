# late-mount

**Status:** fixed. **Kind:** A.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

`logs` was mounted under running brokers, which then overwrote its files, since they opened files by path.

A folder's path is now [looked up once](../settings-in-force.md#folders), and every file is named within that folder. The broker goes on in the folder that the mount has hidden, and finds another disk at its next start.

The case fails at a6a1108 and holds at a1e97be, so no further change was needed.
