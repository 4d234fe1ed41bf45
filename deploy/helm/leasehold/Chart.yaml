apiVersion: v2
name: leasehold
description: Leasehold's voters, executors, archives and relays, behind one URL
version: 0.3.0
appVersion: 0.3.0
# For ordinals that start at 1.
kubeVersion: ">=1.31.0-0"
