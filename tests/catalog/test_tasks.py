from qlease.catalog.planning.tasks import TaskQueue


def test_wide_programs_of_one_user_delay_other_tasks_by_one_step_each():
    def run_task(name, step_count):
        yield from [None] * (step_count - 1)
        finish_steps[name] = step

    queue, finish_steps, step = TaskQueue(), {}, 0
    for index in range(10):
        queue.add_task(run_task(f"wide-{index}", 100), "heavy", is_slow=True)
    queue.add_task(run_task("other wide", 100), "other", is_slow=True)
    queue.add_task(run_task("dispatch", 20), is_urgent=True)
    queue.add_task(run_task("bell", 1), "light")
    while queue:
        step += 1
        queue.run_step()
    assert finish_steps["bell"] <= 20 and finish_steps["dispatch"] <= 42 and finish_steps["other wide"] <= 221
    assert step == 1121


def test_long_task_lets_another_user_pass_but_not_its_own_successor():
    def run_task(name, step_count):
        yield from [None] * step_count
        finished_names.append(name)

    queue, finished_names = TaskQueue(), []
    queue.add_task(run_task("batch", 5000), "heavy", is_slow=True)
    queue.add_task(run_task("retry", 1), "heavy", is_slow=True)
    queue.run_step()
    queue.add_task(run_task("other wide", 100), "other", is_slow=True)
    while queue:
        queue.run_step()
    assert finished_names == ["other wide", "batch", "retry"]
