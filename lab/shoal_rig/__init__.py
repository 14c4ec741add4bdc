"""What the audit, the cases, the storm, the runs at scale and the yardstick share: a cluster, a network and a codec.

It starts brokers, harms them and talks to them. It judges nothing, so each of those tools keeps a checker of its own.
Each tool's folder has a link to this one, and so its scripts run as they are, from anywhere.
"""
