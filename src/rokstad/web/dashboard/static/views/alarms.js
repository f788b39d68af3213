import { createAlarmList } from "../alarm-list.js";
import { createAlarmLog } from "../alarm-log.js";
import { createHeading } from "../dom.js";

export function createAlarmsView() {
  const alarmList = createAlarmList(15);
  const log = createAlarmLog(15);
  return {
    elements: [createHeading("Alarms"), alarmList.element, log.element],
    refresh: () => Promise.all([alarmList.loadAlarms({}), log.loadEvents({})]),
  };
}
