package plan

import (
	"net/url"
	"slices"
)

// maxHookCount bounds the requests that a site sends each second.
const maxHookCount = 32

// hookTasks lists the tasks that a hook can gate. Nothing gates a rollback or a recovery.
var hookTasks = []string{"seed", "move", "bake", "promote", "retire"}

// Hook is an outside check that must pass for a task to start, or throughout a bake.
type Hook struct {
	Name string `yaml:"name" json:"name"`
	// URL gets a POST, and passes with any status from 200 to 299. With Query it is the base URL of a Prometheus
	// server.
	URL string `yaml:"url" json:"url"`
	// Query is PromQL. Like an alert rule, it fails while it returns a series.
	Query string `yaml:"query,omitempty" json:"query,omitempty"`
	// Tasks is every one of hookTasks if it is empty.
	Tasks []string `yaml:"tasks,flow,omitempty" json:"tasks,omitempty"`
}

// GatesTask reports whether h applies to the task of that kind.
func (h Hook) GatesTask(kind string) bool {
	return slices.Contains(h.Tasks, kind) || len(h.Tasks) == 0 && slices.Contains(hookTasks, kind)
}

func (v *validator) checkHooks(path fieldPath, hooks []Hook) {
	v.require(len(hooks) <= maxHookCount, path, "there are %d hooks; the limit is %d", len(hooks), maxHookCount)
	names := map[string]bool{}
	for index, hook := range hooks {
		hookPath := path.appendIndex(index)
		v.checkName(hookPath.appendKey("name"), hook.Name, names)
		parsed, err := url.Parse(hook.URL)
		isHTTP := err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Host != ""
		v.require(isHTTP, hookPath.appendKey("url"), "expected a URL that starts with http:// or https://")
		v.require(!isHTTP || parsed.User == nil, hookPath.appendKey("url"),
			"a URL may not hold a user or password, because the orchestrator stores it and shows it to monitors")
		for index, task := range hook.Tasks {
			v.require(slices.Contains(hookTasks, task), hookPath.appendKey("tasks").appendIndex(index),
				"a hook cannot gate %q; expected one of %v", task, hookTasks)
		}
	}
}
