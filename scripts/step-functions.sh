# Sourced. Runs commands as steps, in the foreground or in the background, and collects their failures.

failed_steps=()
declare -A background_steps=()

# Runs its arguments as a command, prints when that ended, and returns its status.
time_command() {
  local start_seconds=$SECONDS status=0
  "$@" || status=$?
  echo "step '$*' took $((SECONDS - start_seconds)) s, and ended after $SECONDS s with status $status"
  return "$status"
}

run_step() {
  time_command "$@" || failed_steps+=("$*")
}

start_step() {
  time_command "$@" &
  background_steps[$!]="$*"
}

# The step gets only the CPU time that no other process needs, so tests with timeouts can run beside it. It must have no timeout itself.
start_idle_step() {
  start_step chrt --idle 0 "$@"
}

# Waits for the background steps. Exits with 1 if any step has failed.
finish_steps() {
  local pid
  for pid in "${!background_steps[@]}"; do
    wait "$pid" || failed_steps+=("${background_steps[$pid]}")
  done
  background_steps=()
  ((${#failed_steps[@]} > 0)) || return 0
  printf 'FAILED: %s\n' "${failed_steps[@]}" >&2
  exit 1
}
