version: v2
lint:
  use:
    - STANDARD
  except:
    - RPC_REQUEST_RESPONSE_UNIQUE # SubmitBatch and SubmitStream share their messages.
breaking:
  use:
    - FILE
