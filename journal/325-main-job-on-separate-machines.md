# The main job on separate machines

## Question that one machine cannot answer
Does the fleet of 60,000 sensors keep its promises, its ages and queries below 10 s on 20 machines in three sites, with ten years of archive, through a storm, an earthquake, a dam's backhaul outage and a site's loss? One machine has no round trips, no power loss, and no site's worth of separate cores.
