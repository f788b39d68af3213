# View state, focus, local time and the linter

The alternatives were not built.

| Problem | Choice | Instead of |
|---|---|---|
| A reload or Back lost the view | The URL is the only copy of the state. Controls read it when they draw. | Copying state to the URL, where each new control can forget to |
| A refresh dropped the focus | `patch.js` updates elements in place, with a key per row | Restoring the focus by position. When a new alarm arrives, Enter would then acknowledge another row. |
| `17,5` was saved as 175 | A text input and our own parser, which refuses `1,500` | `type="number"`, which drops the comma before a script sees it |
| Plotly has no time zones | A linear axis in Unix seconds, with our own ticks | Shifting the timestamps, which folds the line back for an hour each autumn |
| A preview can become outdated while it is read | Fetch it again on *Save*, and ask again if it differs | The rule's revision alone, which misses a change of a broader rule |

## What the browser showed
- We expected Plotly's hover title to accept a trace's `customdata`. It showed a dash, so each trace's label now has the time.
- A vertical label on a replacement's line was struck through by the step in the readings. It is now horizontal, at the top.
- A note drawn as a dark bar looked like a second series. It is now a pale strip behind the data.

## The linter
It must install with only Python and make. ESLint needs Node and npm. Biome is on conda-forge, which would need an installer script. Deno's authors publish a wheel (95 MB installed), so it is one line in the test extra. On the 25 scripts, `deno lint` found 2 problems. `deno check` also resolves names and imports, in 2.8 s of CPU.

## A year of readings
On an archive of 370 days of one sensor at 1 Hz, the sensor's page opened in 1.0 s with a month (744 points) and in 1.9 s with a year (730 points). That is one run each, on two cores with a load average of 7. A first attempt wrote a year into the log instead of the archive, and its query exceeded the page's timeout of 15 s.
