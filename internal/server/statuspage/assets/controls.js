// Runs the fault buttons of a local cluster. A deployment lacks their endpoints, so they stay hidden there.

/** @import {LocalState} from "./api.js" */
import { APIError, callRouter, isAccessError } from "./api.js";
import { getElement, setText } from "./dom.js";
import { clearError, showError } from "./errors.js";
import { renderProcessStates } from "./regions.js";
import { showTokenForm } from "./token.js";

let [isDeployment, isRefreshing] = [false, false];

export function bindControls() {
  document.addEventListener("click", ({ target }) => {
    if (!(target instanceof HTMLButtonElement) || !target.dataset.action) return;
    clearError("#action-error");
    callRouter(`local/${target.dataset.action}?target=${encodeURIComponent(target.dataset.target ?? "")}`, "").then(renderLocalState, (error) => {
      showError("#action-error", error);
      if (isAccessError(error)) showTokenForm();
    });
  });
}

export async function refreshControls() {
  if (isDeployment || isRefreshing) return;
  isRefreshing = true;
  try {
    renderLocalState(await callRouter("local/faults"));
  } catch (error) {
    isDeployment = error instanceof APIError && error.status === 404;
  }
  isRefreshing = false;
}

/** @param {LocalState} state */
function renderLocalState({ faults, nodes }) {
  document.body.classList.add("is-local");
  setText("#faults", faults.join("; "));
  getElement("#heal", HTMLButtonElement).disabled = faults.length === 0;
  renderProcessStates(nodes);
}
