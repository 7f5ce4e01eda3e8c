apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [control.yaml, relay.yaml]
images:
  # Where you have pushed the image of packaging/container.
  - {name: wovenline, newName: registry.example.com/wovenline, newTag: 0.3.1}
