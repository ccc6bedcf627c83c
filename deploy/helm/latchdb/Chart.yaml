apiVersion: v2
name: latchdb
description: The replicas of one latchdb region, and its connectors
version: 0.5.0
appVersion: 0.5.0
