apiVersion: v2
name: eshuf
description: A cluster that shuffles training data
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.27.0-0"
