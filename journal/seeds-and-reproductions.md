# Seeds, fault runs and old reproductions before 0.3.0

The load was 50 to 170 on 32 cores. None of these runs was of the final commit.

| Run | Commit | Result |
|---|---|---|
| 750 simulator seeds from 4,100,001 | 078a50e0 | Passed |
| 3,250 from 5,200,001 | 73114b2c | Passed |
| `verify --cold --copies --imports`, seed 9101 | 078a50e0 | **Failed** `AVAILABLE`: three requests took 6 to 23 s after all processes had restarted, which fits the known starved start |
| `verify --planned`, 9102 | 078a50e0 | Passed |
| `verify --feed --copies --teams 3`, 9103 | 078a50e0 | **Failed** `PROGRESS`: `verify` blamed a member that stayed for the quorum. It now excuses one |
| `verify --cold --copies --imports`, 9201, and `--planned --feed`, 9202 | 73114b2c | Passed |
| Cases of answers, features, constraints, clients and the feed | Both | Passed, except the clients' first run, which was given the wrong port |
| 163 reproductions of earlier bugs | 078a50e0 | 151 passed. One more lacked a jar, and passed on 73114b2c |

`verify` ran at `--rate 400`. A seed takes about 11 s of a core. Its profile is flat, with 12% in the dearest check, so nothing was changed.

These reproductions failed. None was repeated or fixed.

- An upload of a change file that was held up landed after `admin erase` had returned. It held deleted names, and was still there 45 s later.
- `IN TRANSACTIONS ... ON ERROR CONTINUE` made 4 of 600 writes and succeeded, after its user's rights were narrowed.
- A second import behind a bucket of 1 MB/s failed on a read that waited for 20 s. It loaded nothing.
- A cold filtered scan with `LIMIT 1`, which is a script's control, gave no answer in 60 s.
- The control for a limited user's reads of forbidden keys was not refused. Why is not known.

Six more proved nothing, as their set-up failed. Three were known to, one surge caused no overload, one writes an edge that is now refused
as expired, and one signalled a process that was gone.
