# The tail of a rack's loss, by episodes
