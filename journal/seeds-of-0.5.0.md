# The fresh seeds of 0.5.0

The goal was 20,000 seeds that had never been run. **It was missed.** A seed costs 2.1 to 2.4 core-seconds with `--profile sim`, so that is 12 core-hours, and the profile is flat.

| Commit | Seeds | Count | Failed |
|---|---|---|---|
| `92fb99fb` | from 5000000 | 3,000 | none |
| `7f4dff73` | from 5003000 and 5100000 | 3,200 | none |
| **`2e79289b`, which set the version** | from 5008500 | **7,000** | 5010288 and 5014224 |
| `6fe36d71`, by mistake | from 5005200 and 5101000 | 5,050 | 5007692 |

The last row does not count. Three builds had failed unnoticed, and the script had taken an older binary for each. So the store's last changes have met only the seeds of `2e79289b`.
None ran with `--disasters` or `--calm`.

## Seed 5014224: a wrong answer

After a power cut, a follower held aborted records, and did not know that they were aborted. Its compaction had purged them, it had then adopted a transferred segment, and no checkpoint had followed.
The replay had the old segments, and took the list of aborted transactions from the adoption. The checker called it a duplicate, since the aborted write had been done again. [It is mended](bugs/adoption-after-a-purge-revives-aborted-records.md), in a later commit than all of the above.

## Seed 5010288: a stall

[Late messages of dead runs put off every election after an adoption](bugs/rare-seeds-stall.md#seed-5010288-at-2e79289b). Nothing was lost. It was mended after the release.

## Seed 5007692 at 6fe36d71

A shared file kept a batch that no log had. A follower's disk had filled, a new leader had cut that batch off, and the follower had been killed before it could store the cut. Its next run knew of nothing to erase.
We infer that the full disk tore the batch's frame, since the replay did not meet it. It had never been committed there, and any later deletion erases every shared file. So nothing that a user has deleted stays by this.
By reading, the release does the same. A start that finds bytes behind the last frame of a shared file could note a deletion. Neither the code nor the check was changed.

## Seed 581 at 6fe36d71

Two lowered thresholds met. A broker answered pulls at 2 KB a second, and kept only two or three entries, so nearly every answer was an image of 7 KB, and used up 3.5 s.
Pulls are refused meanwhile, and have no queue. Broker 1 was refused twelve times in a row, while others got their second and third image.
With that limit lifted after the adoption and nothing else changed, all seven brokers registered within 0.6 s, and the seed passed. A real broker answers at 32 MB a second, so nothing was changed.
