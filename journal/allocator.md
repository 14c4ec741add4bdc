# mimalloc, and batches packed side by side

## The problem

At the steady load, glibc was 19% of a broker's profile, nearly all of it `malloc` searching its bins. At saturation it was 38% of
the data thread, and the reason why [more cores gave no more](many-cores.md). A broker keeps 50,000 small batches for some seconds
each, among buffers that last microseconds, and frees them in another order than they came.

We had turned mimalloc down [twice](gathering.md), for its memory. Both times we went by the peak, and never looked at when it came.

## What we tried

Single runs at the steady rate on a shared machine, so the shares of a profile say more than the times would.

| | Allocator and copies, in the profile | Peak memory |
|---|--:|--:|
| glibc | 19% | 83 MB |
| mimalloc, with huge pages | about 6% | 130 to 152 MB |
| mimalloc, without | about 7% | 110 to 132 MB |
| That, with packed batches and responses of at most 4 MiB | about 8% | 101 to 127 MB |
| That, with 2 MiB, and 24 MB in place of 32 for readers just behind | | 112 MB |

Sampling the last of these showed **56 to 60 MB throughout the load**. The rest comes in the final second, when twelve consumers read
everything again at once. So the peak is a matter of how large a response may be, not of the allocator's waste under writes.

**Packing** (`storage/src/log/tail.rs`) copies each batch under 2 KB into its log's own block of up to 8 KB. The allocations of a
write then all die within milliseconds, and a flush reads memory in order. It removed the cache misses that the profile showed in
flushing and checksumming, about 3%, and added about 1% of copying: less than the 7% that we had expected.

With a few smaller changes (link-time optimisation, all busy logs' files kept open), a message went from 122 to 134 µs to 105 to 115,
in [runs that took turns](paired-turns.md). The highest rate of one-record batches on four cores went from 84,100 a second to 134,500.

## Choice

mimalloc without huge pages, which also keeps an idle broker near 2 MB. Its price is a peak about 30 MB above glibc's. 3ed1a1d is the
last commit with glibc's.

**Not built:** one arena for all logs, in order of arrival. A quiet log's batch would pin its block until the next checkpoint, so
memory would be all that arrives in 15 s.
