"""The MQTT feed: the ordered stream of each link, published by its owner."""
