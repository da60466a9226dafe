package helm

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

const pollInterval = 500 * time.Millisecond

// pod stands in for the controller and the kubelet of one StatefulSet.
type pod struct {
	shell                      *shell
	id, url, binary, directory string
	startCount                 atomic.Int32
	stopForGood                func()
}

type probe struct{ HTTPGet struct{ Path string } }

type podSpec struct {
	Containers [1]struct {
		Args                                        []string
		Env                                         []struct{ Name, Value string }
		VolumeMounts                                []struct{ Name, MountPath string }
		StartupProbe, LivenessProbe, ReadinessProbe probe
	}
	Volumes [1]struct {
		Name   string
		Secret struct {
			SecretName  string
			DefaultMode os.FileMode
		}
	}
}

func startPods(t *testing.T, s *shell, urls map[string]string) map[string]*pod {
	pods := map[string]*pod{}
	for id, url := range urls {
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan struct{})
		p := &pod{shell: s, id: id, url: url, binary: clustertest.BuildBinary(t), directory: t.TempDir(), stopForGood: func() { cancel(); <-done }}
		pods[id] = p
		t.Cleanup(p.stopForGood)
		go func() {
			defer close(done)
			for ctx.Err() == nil {
				if err := p.runUntilDeleted(ctx); err != nil && ctx.Err() == nil {
					t.Errorf("pod of %s: %v", id, err)
					return
				}
			}
		}()
	}
	for id := range pods {
		s.requireScript(t, fmt.Sprintf("kubectl -n feeddb wait pod/%s-0 --for create --timeout 2m; kubectl -n feeddb wait pod/%[1]s-0 --for condition=Ready --timeout 2m", id), "")
	}
	return pods
}

// runKubectl decodes the output into result, unless that is nil.
func (p *pod) runKubectl(arguments string, input, result any) error {
	encoded, err := json.Marshal(input)
	if err != nil {
		return err
	}
	output, err := p.shell.runScript("kubectl -n feeddb --output json "+arguments, string(encoded))
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal([]byte(output), result)
}

func (p *pod) createPod() (spec podSpec, err error) {
	var set struct {
		Spec struct {
			Template struct{ Metadata, Spec map[string]any }
		}
	}
	if err := p.runKubectl("get statefulset "+p.id, nil, &set); err != nil {
		return spec, err
	}
	template := set.Spec.Template
	template.Metadata["name"] = p.id + "-0"
	template.Spec["volumes"] = append(template.Spec["volumes"].([]any), map[string]any{"name": "data", "persistentVolumeClaim": map[string]any{"claimName": "data-" + p.id + "-0"}})
	var created struct{ Spec podSpec }
	err = p.runKubectl("create --filename -", map[string]any{"apiVersion": "v1", "kind": "Pod", "metadata": template.Metadata, "spec": template.Spec}, &created)
	return created.Spec, err
}

// prepareCommand fills the volumes, and moves their paths in the arguments below p.directory.
func (p *pod) prepareCommand(ctx context.Context, spec podSpec) (*exec.Cmd, error) {
	container, volume := spec.Containers[0], spec.Volumes[0]
	var secret struct{ Data map[string][]byte }
	if err := p.runKubectl("get secret "+volume.Secret.SecretName, nil, &secret); err != nil {
		return nil, err
	}
	secretDirectory := filepath.Join(p.directory, volume.Name)
	if err := os.RemoveAll(secretDirectory); err != nil {
		return nil, err
	}
	for _, mount := range container.VolumeMounts {
		if err := os.MkdirAll(filepath.Join(p.directory, mount.Name), 0o700); err != nil {
			return nil, err
		}
		for index, argument := range container.Args {
			container.Args[index] = strings.Replace(argument, "="+mount.MountPath, "="+filepath.Join(p.directory, mount.Name), 1)
		}
	}
	for name, content := range secret.Data {
		if err := os.WriteFile(filepath.Join(secretDirectory, name), content, volume.Secret.DefaultMode); err != nil {
			return nil, err
		}
	}
	command := exec.CommandContext(ctx, p.binary, container.Args...)
	command.Env = []string{"TMPDIR=/nonexistent"} // The root file system is read-only.
	for _, variable := range container.Env {
		command.Env = append(command.Env, variable.Name+"="+variable.Value)
	}
	return command, nil
}

// waitForProbe does not verify the certificate, as the kubelet does not.
func (p *pod) waitForProbe(ctx context.Context, check probe) {
	prober := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	for concurrency.Sleep(ctx, pollInterval) {
		if response, err := prober.Get(p.url + check.HTTPGet.Path); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return
		}
	}
}

func (p *pod) runUntilDeleted(ctx context.Context) error {
	spec, err := p.createPod()
	if err != nil {
		return err
	}
	command, err := p.prepareCommand(ctx, spec)
	if err != nil {
		return err
	}
	var log strings.Builder
	command.Stderr = &log
	if err := command.Start(); err != nil {
		return err
	}
	p.startCount.Add(1)
	exit := make(chan error, 1)
	ctx, cancel := context.WithCancel(ctx)
	go func() { exit <- command.Wait(); cancel() }()
	container := spec.Containers[0]
	for _, check := range []probe{container.StartupProbe, container.LivenessProbe, container.ReadinessProbe} {
		p.waitForProbe(ctx, check)
	}
	if ctx.Err() == nil {
		err = p.runKubectl(`patch pod `+p.id+`-0 --subresource status --patch '{"status": {"conditions": [{"type": "Ready", "status": "True"}]}}'`, nil, nil)
	}
	for err == nil && concurrency.Sleep(ctx, 2*pollInterval) && p.runKubectl("get pod "+p.id+"-0", nil, nil) == nil {
	}
	_ = command.Process.Signal(syscall.SIGTERM) // It may have exited.
	if err := <-exit; err != nil {
		return fmt.Errorf("%w\n%s", err, &log)
	}
	return err
}
