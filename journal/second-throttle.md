# A throttle that pays only for what it causes
## Problem
[The first throttle](throttle.md) took 25, 38 and 113 s for one split, and held 20 ms in none of those runs. Traces showed three faults.
- **A cliff.** Slow writes were a debt, repaid at two a second. Expand nearly filled it, and it then set the pace in 70% of intervals.
- **Chunks were sized by their whole time.** With the new store 30 ms away they shrank to the least, and the copy took 9.5 times as long as with no throttle.
- **Each shard learned its baseline while the others worked,** and so excused their load.

A prototype had shards take turns, rested every tenth slice, and stopped a shard at 0.8% of slow writes. It took 17 to 20 s at a p99 of 18.5 to 23 ms. But it once stood still for
10 s to pay for expand, a hung chunk kept its turn, and on a noisy disk it let 15% of writes be slow where the first throttle let 7%.

## The design
| Part | Rule | Why |
|---|---|---|
| `Level` | One for the agent, one for each shard, steered by late and slow writes | An agent cannot know which shards share a machine. |
| `Rests` | By the wall clock: 80 ms in 3 s, and 200 ms more often while little runs | Agents rest together with no message. A rest is cheap just when it is needed. |
| `Baseline` | The median of three p90s, and the share of slow writes in 30 rests | A share, not a higher limit, so that stalls excuse no queue. |
| `Tail` | A sliding window of slow writes lowers the shard's ceiling. Steps take half of it at most, and a lone stall a quarter. | Time grows in step with the slow writes that the work causes. |
| `Pace` | Every 32nd chunk is tiny, and the quickest recent chunk is taken as the fixed time | No store has to say what its round trips cost. |

## In the simulator
`ThrottleTest`'s model, seven seeds each. Cells are the median and worst seconds, and how many runs held. The last small change, which allows foreign stalls a fifth more, is not in them.

| Machine | First | Second |
|---|---|---|
| Like `split`'s | 16.7, 18.6; 7 | 15.7, 16.0; 7 |
| Fast | 8.0, 8.1; 7 | 5.2, 5.3; 7 |
| Four cores | 34, 42; 0 | 48, 52; 4 |
| Writes near the target by themselves | 44, 72; 7 | 23, 24; 7 |
| A slow disk | 27, 28 | 17, 17, at a p99 a fifth higher |
| A distant store; 3.4 unthrottled | 276, 278 | 6.4, 6.7 |
| 1.5 foreign stalls a second | 46, 59 | 25, 29 |
| Writes of 200 ms, with stalls | Not done in 300 | 62, 85 |
| A stall for each WAL file | 183, 187; 7 | 62, 67; 6 |
| One shard four times as large | 16.9, 17.3; 7 | 17.5, 17.7; 7 |

What each change gained there by itself, or with the one named beside it:
- The first form believed a single rest. On four cores that rest still had the copy's queue, which excused a longer one: one run's writes came to take half an hour. Asking for
  two rests, and starting at one stream, ended that. Giving the writes from before the work a vote took the distant store from 13 s to 6.
- Capping each shard's pressure hid a slow write among ten. Counting it in full, with 12% of late writes for 15%, took 32 shards from 1 run held of 7 to 7, and from 26 s to 21.

## On a quiet machine of 32 cores
One run each, so trust only large gaps. Shorter steps and cheaper verification landed in the same hour, and are in all but the first row: **the throttle was not timed alone.**

| | Seconds | p99; worst shard | Slow in expand; in the copy | Held |
|---|---|---|---|---|
| `split`, the last release | 27.1 | 19.7 | 701; 360 | |
| `split`, three successive forms | 18.0, 17.4, 18.2 | 17.9, 20.2, 19.2; 19.3, 23.4, 22.4 | 370 to 420; 198 to 309 | Not the last: its worst window was 25 |
| The peer, in the release's hour | 17.9 | 57 | | No |
| `--young` | 28.8 | 19.2; 20.3 | 265; 724 | No: 21.9 |
| `--load sql` | 18.1 | 18.5; 43 | 440; 239 | No: 31 |
| `move` of 1 million | 24.0 | 92 | 1,436; 449 | No |
| `reindex` of 1 million, queued | 37.1 | 16.4; 16.6 | 3; 187 | Yes |
| `peak` at 6,250, young, 400,000 records | 30.6 | 7,883 requests failed | 31,527; 147,632 | No |

A window allows 400 slow writes, and expand alone takes about that many. The copy itself made 0.3 to 0.5% slow. With the store 30 ms away, on a busy machine, the copy took 1.4 times as long as unthrottled.

## Wrong guesses
- **That a write of one row stands for plain SQL.** It stayed under 4 ms while the application's p99 was 3 s. The probe now also reads the age of the writing statements under way, which gave
  317 ms, and 18.5 with the later changes. It sees other roles' statements only with `pg_read_all_stats`.
- **That a p90 over 10 s shrugs off expand.** A move's expand slowed 13% of those writes, so the copy began by excusing 50 ms, in chunks sized for that. With the vote held
  to twice the median and chunks sized by the target, the copy's slow writes fell from 4,315 to 449.
- **That rests make a rule for overload needless.** In `peak`, expand left a queue of seconds. It outlasted the rests and excused 30 streams an agent. Such a baseline now leaves one. `peak` was not
  run again, and its median write took 1.4 s even at contract, with no copy, so the throttle alone cannot mend it.
- **That the first two seconds, spent near one stream, were worth winning.** Letting 400 ms pass after the step gained nothing that one run could show.

## What is left
- Two large stalls still hold a shard at a tenth of a stream for up to 10 s. That cost the move 7 s of its 24.
- A window's slow writes come early in it, so a last window that is cut short can miss the target.
- There are still about 30 constants. Six of them, in `Tail`, say what writes are held to.
