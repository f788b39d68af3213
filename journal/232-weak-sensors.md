# Finding a weak sensor without 60,000 series

Only the last option was built.

| Option | Why not |
|---|---|
| A series per sensor | 180,000 series for three figures |
| Each link's worst sensor as a label | On a healthy link the worst one changes by chance, so Prometheus would collect a series for every sensor over time. |
| A label above a fixed loss | An outage or a lossy link would mark all of its sensors. |
| Maxima per link, and a label for at most five sensors whose loss is 0.25 above the link's median | Chosen |

The margin is about half of the distance between 5% and 60% loss. It was not tuned on measurements. If most sensors of a link are weak, none is marked, and the link's own loss shows the fault.

The owner decides which sensors are weak, so the API, the metrics, `status` and the dashboard agree.
