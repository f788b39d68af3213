# What a moved link costs

## Questions that one machine cannot answer
1. [322](322-a-site-under-load.md) blames the predictors' training for the ages after a site's loss. In virtual time a moved link costs only about 0.3 s of CPU in all. Where does a survivor's time go at 600,000 sensors, and which links stay late?
2. With that removed, does a two-minute outage with a second fault stay within an age of 120 s, and recover within 60 s?
