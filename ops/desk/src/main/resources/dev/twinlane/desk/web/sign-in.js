// The page that a browser gets until it has signed in.
import { Refusal, signIn } from "./api.js";

const form = document.getElementById("sign-in");

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const fields = new FormData(form);
  try {
    await signIn(fields.get("name").trim(), fields.get("secret").trim());
    location.reload();
  } catch (failure) {
    form.querySelector("[role=alert]").textContent =
      failure instanceof Refusal ? `Refused: ${failure.message}.` : "The desk does not answer.";
  }
});
