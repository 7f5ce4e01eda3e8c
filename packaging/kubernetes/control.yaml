# The control nodes: one on each node with the label wovenline/control. Each has the name and the address of its
# Kubernetes node in hosts.toml. See docs/deployment.md.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: wovenline-control
spec:
  replicas: 3
  serviceName: wovenline-control
  selector:
    matchLabels: &labels {app.kubernetes.io/name: wovenline, app.kubernetes.io/component: control}
  # No node is ready until all of them have started. Updates still take one at a time.
  podManagementPolicy: Parallel
  # A crash of the other nodes then leaves no gap in the event stream.
  minReadySeconds: 25
  template:
    metadata:
      labels: *labels
    spec:
      nodeSelector: {wovenline/control: "true"}
      # A certificate names the addresses that its node connects from.
      hostNetwork: true
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      securityContext:
        {runAsNonRoot: true, runAsUser: 740, runAsGroup: 740, fsGroup: 740, fsGroupChangePolicy: OnRootMismatch}
      initContainers:
        # All pods mount one Secret, which has an archive of each node's directory.
        - name: config
          image: wovenline
          command: [tar, --extract, --strip-components=1, --file=/secret/$(NODE_NAME).tar, --directory=/etc/wovenline]
          env:
            - name: NODE_NAME
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
          securityContext: &restrictions
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secret, mountPath: /secret, readOnly: true}
            - {name: config, mountPath: /etc/wovenline}
      containers:
        - name: control
          image: wovenline
          args: [control, --config, /etc/wovenline/control.toml]
          # These also keep two pods off one node.
          ports:
            - {name: api, containerPort: 7401}
            - {name: etcd-peer, containerPort: 7404}
          resources:
            requests: {cpu: "2", memory: 4Gi}
          # It also ends a frozen process, whose etcd would otherwise keep leading.
          livenessProbe:
            httpGet: {host: 127.0.0.1, port: 7402, path: /healthz}
            initialDelaySeconds: 10
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {host: 127.0.0.1, port: 7402, path: /readyz}
            periodSeconds: 2
          securityContext: *restrictions
          volumeMounts:
            - {name: config, mountPath: /etc/wovenline, readOnly: true}
            - {name: data, mountPath: /var/lib/wovenline}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: secret
          secret: {secretName: wovenline-control, defaultMode: 0440}
        - name: config
          emptyDir: {medium: Memory}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 24Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: wovenline-control
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: wovenline, app.kubernetes.io/component: control}
