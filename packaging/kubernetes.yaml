# A cluster with mutual TLS in the namespace "tidemark". docs/containers.md has the steps.
apiVersion: v1
kind: Service
metadata: {name: tidemark, namespace: tidemark}
spec:
  clusterIP: None
  # Nodes become ready only after they have reached each other.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tidemark}
  ports: [{name: tidemark, port: 7420}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tidemark, namespace: tidemark}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app.kubernetes.io/name: tidemark}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tidemark, namespace: tidemark}
spec:
  serviceName: tidemark
  replicas: 5
  # The first five create the cluster together, so none may wait for another to be ready.
  podManagementPolicy: Parallel
  # With Parallel, a rolling update deletes a pod even while others are down, and ignores the disruption budget.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {app.kubernetes.io/name: tidemark}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tidemark}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        fsGroup: 7420
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app.kubernetes.io/name: tidemark}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app.kubernetes.io/name: tidemark}}
      containers:
        - name: tidemark
          image: tidemark
          args:
            - start
            # A subdirectory, because the root of a new volume may hold lost+found.
            - --data-dir=/var/lib/tidemark/data
            - --certs-dir=/etc/tidemark/certs
            - --listen=0.0.0.0:7420
            - --advertise=$(POD_NAME).tidemark.tidemark.svc:7420
            - --join=tidemark-0.tidemark.tidemark.svc:7420
            - --join=tidemark-1.tidemark.tidemark.svc:7420
            - --join=tidemark-2.tidemark.tidemark.svc:7420
            - --join=tidemark-3.tidemark.tidemark.svc:7420
            - --join=tidemark-4.tidemark.tidemark.svc:7420
            - --zone=$(POD_ZONE)
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports: [{name: tidemark, containerPort: 7420}]
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          livenessProbe:
            exec:
              command: [curl, -sS, --fail-with-body, --noproxy, localhost, --max-time, "8", --cacert, /etc/tidemark/certs/ca.crt,
                --cert, /etc/tidemark/certs/node.crt, --key, /etc/tidemark/certs/node.key, "https://localhost:7420/livez"]
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            exec:
              command: [curl, -sS, --fail-with-body, --noproxy, localhost, --max-time, "8", --cacert, /etc/tidemark/certs/ca.crt,
                --cert, /etc/tidemark/certs/node.crt, --key, /etc/tidemark/certs/node.key, "https://localhost:7420/readyz"]
            periodSeconds: 5
            timeoutSeconds: 10
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: certs, mountPath: /etc/tidemark/certs, readOnly: true}
            - {name: witness, mountPath: /dev/shm}
      volumes:
        - name: certs
          secret: {secretName: tidemark-node, defaultMode: 0440}
        # This tmpfs outlives the container, but neither the pod nor a reboot.
        - name: witness
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
