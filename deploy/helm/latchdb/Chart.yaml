apiVersion: v2
name: latchdb
description: The replicas of one latchdb region, and its connectors
version: 0.6.0
appVersion: 0.6.0
